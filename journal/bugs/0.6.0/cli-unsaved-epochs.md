# follow-1: a following command never saved its epochs

**Found by** an independent model that read the changes to checkpoints.

**How it showed.** `export --follow` and `statement --follow` end only by a signal, so the next command did not know of a change of members that they had seen, and trusted the replaced validators again.

**Cause.** The checkpoint was written when the command returned.

**Fix.** A running command checks its newest epoch each second, and writes the checkpoint when that changes.

**Test.** `following_command_saves_a_change_of_members_before_it_is_killed`.
