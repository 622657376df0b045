/* What the programs that check the C interface share. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>

static tg_error error;

#define CHECK(condition) \
    if (!(condition)) exit(printf("line %d: %s (%s)\n", __LINE__, #condition, error.message) > 0)
#define OK(call) CHECK((call) == TG_OK)
#define FAILS(expected, call) CHECK((call) == expected && error.code == expected)
#define BAD(call) FAILS(TG_BAD_REQUEST, call)

/* Lets the test act, and goes on when it sends a line. */
static inline void wait_for_test(void) {
    puts("waiting");
    fflush(stdout);
    CHECK(getchar() == '\n');
}
