# add-archiver-joined-host: `add-archiver` panicked on a host that joined later

- **Found by** an independent model that read the operator's tools.
- **Symptom.** The command ended with an index out of bounds.
- **Cause.** It looked for the host's address only among the processes of `topology.json`.
- **Fix.** It also reads those of `members.json`, for the address and for the used ports.
- **Cost.** None.
- **Test.** `archiver_is_added_to_a_host_that_joined_later`.
