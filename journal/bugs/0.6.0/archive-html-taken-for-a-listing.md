# suspected-2: an HTML page counted as an empty S3 listing

- **Found by** an independent model that tested suspected losses.
- **Symptom.** One list request of `recover propose` got status 200 and an HTML page. The command reported `archive: no final block`, and
  the recovery undid five archived payments without `--drop-final-blocks`. Indexers and archivers reported false gaps under the same fault.
- **Cause.** `object_store` deserializes a listing without checking its root element, and every field is optional.
- **Fix.** The S3 client's HTTP layer fails a successful list response whose root element is not `ListBucketResult`. That covers every reader
  and writer. `recover` also compares the archive's tip with the progress markers, where it had read the marker's block separately.
- **Cost.** A server that gives its listings another root element is refused.
- **Test.** `successful_response_without_a_listing_is_an_error` in `rubicon-archive`.
