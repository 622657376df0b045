/* SQLite's own speedtest1, unchanged, with a sealed volume as its default VFS. */
#include <tallyguard_sqlite.h>

#define main speedtest1_main
#include <speedtest1.c>
#undef main

int main(int argc, char **argv) {
    tg_volume *volume;
    tg_error error;
    if (tg_open(&volume, &error) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, &error)) {
        fprintf(stderr, "%s: %s\n", error.name, error.message);
        return error.exit_code;
    }
    return speedtest1_main(argc, argv);
}
