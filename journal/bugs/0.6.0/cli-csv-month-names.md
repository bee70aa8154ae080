# known-14: a CSV reference with a non-English month was not escaped

**Found by** a model that read this journal and the manual for known bugs.

**Symptom.** By the source, a German spreadsheet would turn the reference `Okt 5` into a date. We did not try a spreadsheet.

**Cause.** The list of months and Booleans was English.

**Fix.** The list has 21 languages, and any first word with a letter outside ASCII counts as a month. Escaping every word before a number would
need no list, but would change the most common references, such as `invoice-1042`.

**Cost.** More references get an apostrophe, such as `out-5` and `pro-1`. An ASCII month of another language is still not escaped.

**Test.** `reference_is_escaped_if_a_spreadsheet_could_parse_it`.
