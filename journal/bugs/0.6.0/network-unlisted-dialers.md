# known-21: strangers occupied the slot for unlisted members

**Found by** an independent model that reviewed the peer port.

**How it showed.** In the simulation, a collator that knew no running member did not learn the new ones while 2,000 strangers dialed it.

**Cause.** The first dialer after each query got the slot, so whoever dialed most often kept it.

**Fix.** While one dialer is queried, the process holds one more connection unread: that of the client whose last turn is oldest. It gets the slot next. A client is an IPv4 address or an IPv6 /64, as for the port's other limits.

**Rejected.** A queue of clients without a held connection lets a stranger reserve a turn and never use it. Querying every dialer at once lets strangers cause any number of signature checks while the chain is stalled.

**Cost.** One more socket, and up to 1,024 remembered addresses. A held member waits up to 3.5 s for replies, instead of being refused at once. Peer messages are unchanged.

**Open.** Each address of a stranger still gets a turn of 0.5 to 6.5 s, and a stranger at a member's address competes with it. Nothing tells them apart before the query, because the process knows no key of a running member.
`strangers_do_not_displace_an_unlisted_member`, with 2,000 addresses, still fails.

**Test.** `strangers_of_a_few_hosts_leave_a_turn_to_an_unlisted_member`.
