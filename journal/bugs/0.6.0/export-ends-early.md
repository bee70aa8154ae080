# known-11: an export could end early without an error

**Found by** an independent model that read the residual risks, and a developer who read the collator's export.

**How it showed.** Over HTTP/1.0, a failed JSON export ended like a complete one. On a collator's own port, an export ended at that collator's tip, however old.

**Cause.** HTTP/1.0 ends a body by closing the connection. The collator used its own master state without confirming it.

**Fix.** Over HTTP/1.0 the last line is an error object. A collator lowers an export's end only after the validators have confirmed its state.

**Cost.** One round trip for such an export. A gateway that is killed still sends no error, so `Rubicon-Last-Height` remains the check.

**Tests.** `aborted_json_export_is_distinguishable_over_http_1_0` and `collator_without_validators_does_not_end_an_export_at_its_own_tip`.
