# The largest model was stopped unfinished

Status: fixed for the model. It ends, with no reduction and no violation.

Found by: the twelfth check.

These searches ran to their end at 0984f010, in a release build on a crowded machine.

| Model | States | Time |
|---|---|---|
| `swap_in_freeze` | 80,187,803 | 45 minutes of one core, in about 2 GB |
| The other 24 large scenarios of quorum writes | 177,517,201 | 60 minutes of one core |
| Cells and parking | 159 million | 18 minutes |
| Following, and the choice of a log | 13 million | 2 minutes |
| Succession | 33 million | 4 minutes |

Two tests of the choice of a log plant bugs, and so refuse to run in a release build.

*Near majority* had also missed a planted ack by two of five in two runs. Its driver was not kept, and that was not repeated.
