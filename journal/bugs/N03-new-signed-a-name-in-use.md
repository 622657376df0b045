# With `--cell` or its variable, `--new` signed another program's live volume

Status: open

Found by: a tester who ran a fleet of ten cells as a new user
