# With a wrong id, `--go-on-from` asks to end a confirmed successor's nodes

Status: open

Found by: the last tester of the fixes to `recover`. It is the rest of X311.

**How it showed.** A confirmed successor needed only its activation. With another id in that flag, `recover` exited 3 and asked for recovery
nodes. No write is lost, and a run without the flag activates it.

**Cause.** `sets_the_saved_plan_aside` sets aside even a confirmed plan.

**Left to try.** Refuse the flag if the saved plan is confirmed, and the flag names neither it nor an ancestor. It has no test yet.
