# KB660: obeying a refusal made a lossy force pass

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** As KB452, but the force also named a new, empty member. The refusal said to name that one first. That force passed, and 30 acknowledged
writes were left only in `damaged/left-out.no-log`. No release gives that advice.

**Cause.** The fix of KB620. A survivor that did not hear every member named stopped judging, but for one special case.

**Fix.** One rule replaces the cases: each survivor judges each candidate by the members that it hears and by the log that the candidate's request describes.
A force needs every vote, and only the newest log gets them. So an unheard survivor cannot make this candidate harmless. If its log is newer it stands itself.
The member that is asked still judges by those that it hears, as in 0.5.1.

H is the survivor without a log. A judge is a survivor on this release that is H or hears H. It does not matter who is asked, or which release the candidate runs,
except that the member that is asked refuses at once, while another's veto ends in a timeout.

| Judge | Sets | Terms | The newest log that is heard or stands | Outcome |
|---|---|---|---|---|
| Yes | Differ | Any | Any | Stopped (KB662) |
| Yes | Same or unknown | Any | Ends before H's store | Stopped (KB41) |
| Yes | Same or unknown | Known | Ends in an earlier term | Stopped (KB452, KB621, KB660) |
| Yes | Same or unknown | Known | Reaches H's term and position | Passes (KB620) |
| Yes | Same or unknown | One unknown | A heard member has applied as much as H | Passes |
| Yes | Same or unknown | One unknown | Otherwise | Stopped, in doubt (KB452) |
| Yes | Same or unknown | Any | None | The fullest store leads, or a log stands and is judged then |
| None | Any | Any | Any | As in H's own release |

A refusal advises one step only if every survivor is accounted for and H holds the most. Otherwise it gives both choices, and what each loses.
The refusal for an unknown term had not said that forcing H alone can lose writes.

Gossip among all the members named was not tried. Earlier releases would not take part, so the rule would still be needed.

**Tests.** `ForceVeto.EachSurvivorJudgesByThoseThatItHearsAndTheCandidate`.

**Cost.** A harmless force is stopped if H does not know its term and a judge does not hear the newest log. It then takes a force and a `member add`.
