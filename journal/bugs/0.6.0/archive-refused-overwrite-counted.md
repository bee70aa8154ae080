# public-9: a refused S3 overwrite counted as written

- **Found by** an independent model that tested the S3 client.
- **Symptom.** The PUT of a progress marker got status 409. The archiver acknowledged that height, and then reported a rollback of the archive.
- **Cause.** `object_store` maps every 409 to `AlreadyExists`, which `put_object` accepted in both of its modes.
- **Fix.** Only a conditional creation accepts it. That caller reads the object back.
- **Cost.** None.
- **Test.** `refused_overwrite_is_an_error` in `rubicon-archive`.
