/* The sample program `kv` on the bare API, for the check from outside to drive. Its state is one
 * text, with "\nKEY=VALUE" for each pair, and each write replaces the file that holds it. */

#include "kv_lines.h"
#include <sys/stat.h>

static tg_owner *owner;
static tg_key *sealing_key;
static char *state;

static int load(tg_head *head, void *unused, tg_error *failure) {
    (void)unused;
    uint64_t counter;
    int file;
    struct stat facts;
    tg_key *key;
    tg_bytes plain = {0};
    free(state);
    state = strdup("");
    if (tg_head_counter(head, &counter, failure)) return failure->code;
    if (counter == 0) return tg_head_verify_empty(head, failure);
    if (tg_head_open(head, counter, "pairs", &file, failure)) return failure->code;
    char *sealed = fstat(file, &facts) ? NULL : malloc(facts.st_size + 1);
    ssize_t length = sealed ? read(file, sealed, facts.st_size) : -1;
    close(file);
    tg_code code = length < 0 ? TG_IO : tg_head_key(head, "pairs", &key, failure);
    if (!code) {
        code = tg_key_open(key, sealed, length, &plain, failure);
        tg_key_free(key);
    }
    if (!code) code = tg_head_verify(head, plain.data, plain.length, failure);
    if (!code) {
        free(state);
        state = strndup((const char *)plain.data, plain.length);
    }
    tg_bytes_free(&plain);
    free(sealed);
    return code;
}

/* The start of the key's pair, or else the end of the state. */
static const char *find(const char *key) {
    const char *pair = state;
    size_t length = strlen(key);
    while (*pair && (strncmp(pair + 1, key, length) || pair[1 + length] != '='))
        pair += 1 + strcspn(pair + 1, "\n");
    return pair;
}

static char *state_with(const char *key, const char *value) {
    const char *pair = find(key), *rest = *pair ? pair + 1 + strcspn(pair + 1, "\n") : pair;
    char *next = malloc(strlen(state) + strlen(key) + (value ? strlen(value) : 0) + 3);
    int kept = sprintf(next, "%.*s%s", (int)(pair - state), state, rest);
    if (value) sprintf(next + kept, "\n%s=%s", key, value);
    return next;
}

static tg_code store(const char *next, uint64_t *counter) {
    tg_draft *draft;
    tg_synced *synced;
    tg_bytes sealed = {0};
    tg_writer *file = NULL;
    if (tg_draft_begin(owner, &draft, NULL, &error)) return error.code;
    tg_code code = tg_key_seal(sealing_key, next, strlen(next), &sealed, &error);
    if (!code) code = tg_writer_replace(draft, "pairs", &file, &error);
    if (!code) code = tg_writer_write(file, sealed.data, sealed.length, &error);
    tg_writer_free(file);
    if (!code) code = tg_draft_sync(draft, next, strlen(next), &synced, &error);
    tg_bytes_free(&sealed);
    tg_draft_free(draft);
    return code ? code : tg_advance(synced, counter, &error);
}

static tg_code carry_out(const char *op, const char *key, const char *value) {
    if (!strcmp(op, "get")) {
        if (tg_owner_confirm(owner, NULL, &error)) return error.code;
        const char *pair = find(key), *start = *pair ? pair + strlen(key) + 2 : NULL;
        char *found = start ? strndup(start, strcspn(start, "\n")) : NULL;
        report_value(found);
        free(found);
        return TG_OK;
    }
    uint64_t counter = 0;
    char *next = state_with(key, value);
    tg_code code = store(next, &counter);
    bool is_kept = !code || error.in_doubt;
    free(is_kept ? state : next);
    if (is_kept) state = next;
    if (!code) report_counter(counter);
    return code;
}

int main(void) {
    /* Before the first write, the confirmed counter is that of the claim. */
    uint64_t epoch = 0;
    if (tg_bare_open(load, NULL, &owner, &error) || tg_owner_confirm(owner, &epoch, &error) ||
        tg_owner_key(owner, "pairs", &sealing_key, &error))
        report_error(true);
    return serve(epoch, carry_out);
}
