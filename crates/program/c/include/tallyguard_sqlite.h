#error "Tallyguard no longer seals a program's own SQLite. Include tallyguard.h, and use tg_sql_open and the other tg_sql_ functions in place of sqlite3_ and tg_sqlite_. See docs/write/c.md."
