# Fencing late statements

**Problem.** A `runAsJob` statement has no `txnNumber`. Its client repeats it if the list of jobs lacks it, and a proxy could deliver the first attempt after that ([KB540](../bugs/kb540-unlisted-while-queued.md)).

**Chosen.** A request was sent after its connection's last reply. Each reply notes the term and the count of listings, and a request is refused if either has moved since. The refusal has the labels of overload, so a driver
that still waits sends it again, and a late one is never sent again. The term covers listings on other leaders, which this one cannot know of. The check runs after the request is listed, so no listing falls between the two.

**What else was weighed.** None of these was built on the main line.

- The fence alone, as a check's sketch had it. A driver waits up to 200 ms before it resends, and gives up after the third refusal, so anything that lists jobs ten times a second would starve
  such statements. So a refused request stays in `openRequests` for 2 s, and listings that showed it do not count against its resend.
- A listing that waits for the resend. Status commands must never wait.
- The request's `$clusterTime` as proof of its age. A listing does not move that time.

**Cost.** One resend after a listing or an election. A driver that does not know the labels reports an error that says to send it again.
