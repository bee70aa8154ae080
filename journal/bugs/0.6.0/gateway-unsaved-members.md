# operations-9: a gateway never retried saving its members

**Found by** an independent model that tested the operator's tools.

**Symptom.** A gateway's disk was full while both collators were replaced. After space had returned, it restarted without `members.json` or a checkpoint, and stayed unready.

**Cause.** It recorded a membership as saved before it wrote the files. The other roles also wrote only once per change.

**Fix.** Every role uses `save_changes`, which repeats a failed write each second. It costs nothing.

**Test.** `failed_save_is_repeated`, in `rubicon-node`.
