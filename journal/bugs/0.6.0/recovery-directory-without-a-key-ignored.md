# operations-2: `recover` ignored a data directory whose key was absent

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** `approve --key FILE` signed a plan that dropped the machine's final blocks, and reported no loss.
- **Cause.** A process counted as local only if its `key_file` existed.
- **Fix.** Its data directory suffices too, in every step of `recover` and `upgrade`.
- **Cost.** None.
- **Test.** `sources_include_a_directory_without_its_key_and_the_archive_of_the_archiver`.
