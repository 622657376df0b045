/* Checks of time and of the channel. `services client ...` runs outside any enclave. */
#include "checking.h"
#include <threads.h>

static void check_in_enclave(void) {
    tg_volume *volume;
    tg_lockout *lockout, *brief;
    tg_limit *limit;
    tg_allowance left;
    OK(tg_open(&volume, &error));
    BAD(tg_lockout_new(volume, "pins", 0, 60, &lockout, &error));
    BAD(tg_limit_new(volume, NULL, 1, 60, &limit, &error));

    OK(tg_lockout_new(volume, "pins", 2, 3600, &lockout, &error));
    OK(tg_lockout_charge(lockout, "a", 1, &left, &error));
    CHECK(left.remaining == 1);
    OK(tg_lockout_charge(lockout, "a", 1, NULL, &error));
    FAILS(TG_LIMITED, tg_lockout_charge(lockout, "a", 1, &left, &error));
    CHECK(left.retry_after_s > 0 && !error.in_doubt && !error.fatal);
    OK(tg_lockout_reset(lockout, "a", 1, &error));
    OK(tg_lockout_charge(lockout, "a", 1, NULL, &error));
    tg_lockout_free(lockout);
    BAD(tg_lockout_charge(lockout, "a", 1, NULL, &error));

    OK(tg_lockout_new(volume, "brief", 1, 1, &brief, &error));
    OK(tg_lockout_charge(brief, "a", 1, NULL, &error));
    while (tg_lockout_charge(brief, "a", 1, NULL, &error) != TG_OK) {
        CHECK(error.code == TG_LIMITED);
        thrd_sleep(&(struct timespec){.tv_nsec = 100000000}, NULL);
    }

    OK(tg_limit_new(volume, "money", 10, 3600, &limit, &error));
    OK(tg_limit_spend(limit, "a", 1, 7, &left, &error));
    CHECK(left.remaining == 3);
    FAILS(TG_LIMITED, tg_limit_spend(limit, "a", 1, 4, &left, &error));
    OK(tg_limit_spend(limit, "a", 1, 3, NULL, &error));
    tg_limit_free(limit);

    tg_channel *channel;
    tg_bytes text;
    OK(tg_channel_new(volume, NULL, &channel, &error));
    BAD(tg_channel_quote(channel, "/", &text, &error));
    OK(tg_channel_pem(channel, &text, &error));
    CHECK(strstr((char *)text.data, "BEGIN PRIVATE KEY"));
    tg_bytes_free(&text);
    tg_channel_free(channel);
    puts("passed");
}

static void print_pin(const char *url, const char *authority, const char *program, const char *volume) {
    tg_trust trust = {.authority = authority, .program = program};
    tg_bytes certificate, pin;
    BAD(tg_attest_server(url, &trust, 60000, &certificate, &pin, &error));
    trust.volume = "another";
    FAILS(TG_NOT_ATTESTED, tg_attest_server(url, &trust, 60000, &certificate, &pin, &error));
    trust.volume = volume;
    OK(tg_attest_server(url, &trust, 60000, &certificate, &pin, &error));
    puts((char *)pin.data);
}

int main(int count, char **args) {
    if (count == 6 && !strcmp(args[1], "client")) {
        print_pin(args[2], args[3], args[4], args[5]);
    } else {
        check_in_enclave();
    }
}
