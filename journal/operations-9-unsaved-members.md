# operations-9: a gateway never retried saving its members

**Found by** an independent model that tested the operator's tools.

**Symptom.** A gateway's disk was full while both collators were replaced. After space had returned, it restarted without `members.json` or a checkpoint, and stayed unready.

**Cause.** It recorded a membership as saved before it wrote the files.

**Fix.** It repeats the write with each master block until that succeeds. It costs nothing.

**Open.** The other roles still write `members.json` only when the topology changes.

**Test.** `failed_save_is_repeated`, in `rubicon/src/roles/gateway.rs`.
