from _tallyguard_pack import start

start()
