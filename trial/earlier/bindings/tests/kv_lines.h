/* The JSON lines of the sample `kv`, as far as the check from outside uses them. Its keys and
 * values need no escapes. */

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>
#include <unistd.h>

static tg_error error;

/* Carries out one request, and answers it unless it fails. `value` is NULL except for a put. */
typedef tg_code (*handler)(const char *op, const char *key, const char *value);

/* Exits if the instance has ended. */
static void report_error(bool ends) {
    printf("{\"ok\":false,\"error\":\"%s\",\"in_doubt\":%s,\"message\":\"", error.name,
           error.in_doubt ? "true" : "false");
    for (const char *at = error.message; *at; at++)
        printf(*at == '"' || *at == '\\' || *at == '\n' ? "\\u%04x" : "%c", *at);
    puts("\"}");
    fflush(stdout);
    if (ends) exit(error.exit_code);
}

static void report_counter(uint64_t counter) {
    printf("{\"ok\":true,\"counter\":%" PRIu64 ",\"pid\":%d}\n", counter, (int)getpid());
}

static void report_value(const char *value) {
    if (value) printf("{\"ok\":true,\"value\":\"%s\"}\n", value);
    else puts("{\"ok\":true,\"value\":null}");
}

static char *field(const char *line, const char *opening) {
    const char *start = strstr(line, opening);
    if (!start) return NULL;
    start += strlen(opening);
    return strndup(start, strcspn(start, "\""));
}

static int serve(uint64_t epoch, handler carry_out) {
    char *line = NULL;
    size_t room = 0;
    report_counter(epoch);
    while (!fflush(stdout) && getline(&line, &room, stdin) > 0) {
        char *op = field(line, "\"op\":\""), *key = field(line, "\"key\":\"");
        char *value = field(line, "\"value\":\"");
        if (carry_out(op, key, value)) report_error(error.fatal);
        free(op);
        free(key);
        free(value);
    }
    free(line);
    return 0;
}
