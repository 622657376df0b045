# A cell loses its majority, though only a minority was ever down

Status: open
Found by: the release's 500,000 simulator seeds, from 7,000,000. A tenth had `--shrunk`. 226,000 ran at ab8f62f4 and the rest at 06f2550b, which has the same simulator and rules.

**How it shows.** Seeds 7150734 and 7240696 end with "cell 0 lost its majority, though only a minority was ever down". No other seed failed. Only the first was traced. It shows no wrong answer, but it ended before the last check of its history.

1. From 1,779 to 5,174 ms, one machine's host withholds its keeper's messages.
2. At 2,338 its node deletes an old log, and so sends `Forget`, with the members to keep. It then parks.
3. At 3,172 its successor, a voter, parks. So do the other nodes, while another seat changes its voter.
4. At 5,475 that keeper holds no voter's baton, though it has not died. No majority is left.

**Cause, inferred.** The old `Forget` came after the successor's `Park`, on another link, and a keeper erases every baton that is not listed. We have not checked whether an honest machine can reorder two links so.

**A fix to try.** Have `Forget` name the batons to drop, by member and hop. It was found too late to go through the model and a second reader.

**Test.** Only the seeds.
