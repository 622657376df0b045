// Throws in a body. The call may fail or pass the exception on, so long as the program lives.

#include <cstdio>
#include <stdexcept>
#include <tallyguard.h>

static bool body(tg_tx *, void *) {
    std::puts("throwing");
    std::fflush(stdout);
    throw std::runtime_error("from a body");
}

int main() {
    tg_volume *volume;
    tg_error error;
    if (tg_open(&volume, &error)) return 1;
    try {
        return tg_transact(volume, body, nullptr, nullptr, &error) == TG_OK;
    } catch (const std::runtime_error &) {
        return 0;
    }
}
