/* The sample program `kv` on the bare API, for puts of new keys. Each launch makes one log, appends
 * a page with all the pairs for each write, and includes that log in its later drafts. It seals
 * nothing. */

#include "kv_lines.h"

static tg_owner *owner;
static char state[1024];
static tg_writer *log_file;

static int load(tg_head *head, void *unused, tg_error *failure) {
    (void)unused;
    tg_file files[64];
    size_t count;
    uint64_t counter;
    int file;
    if (tg_head_counter(head, &counter, failure) || tg_head_files(head, files, 64, &count, failure))
        return failure->code;
    if (counter == 0) return tg_head_verify_empty(head, failure);
    while (count > 0 && files[count - 1].counter > counter) count--;
    uint64_t born = count ? files[count - 1].counter : counter;
    if (tg_head_open(head, born, "log", &file, failure)) return failure->code;
    ssize_t length = pread(file, state, sizeof state, (counter - born) * sizeof state);
    close(file);
    return length < 0 ? TG_IO : tg_head_verify(head, state, length, failure);
}

static tg_code append(uint64_t *counter) {
    tg_draft *draft;
    tg_synced *synced;
    if (tg_draft_begin(owner, &draft, NULL, &error)) return error.code;
    bool is_new = !log_file;
    if (is_new && tg_writer_create(draft, "log", &log_file, &error)) return error.code;
    if (tg_writer_write(log_file, state, sizeof state, &error)) return error.code;
    if (!is_new && tg_draft_include(draft, log_file, &error)) return error.code;
    if (tg_draft_sync(draft, state, sizeof state, &synced, &error)) return error.code;
    return tg_advance(synced, counter, &error);
}

static tg_code carry_out(const char *op, const char *key, const char *value) {
    char pair[64];
    uint64_t counter;
    snprintf(pair, sizeof pair, "\"%s\":\"", key);
    if (!strcmp(op, "get")) {
        if (tg_owner_confirm(owner, NULL, &error)) return error.code;
        char *found = field(state, pair);
        report_value(found);
        free(found);
        return TG_OK;
    }
    size_t used = strlen(state);
    snprintf(state + used, sizeof state - used, "%s%s\"", pair, value);
    if (append(&counter)) return error.code;
    report_counter(counter);
    return TG_OK;
}

int main(void) {
    if (tg_bare_open(load, NULL, &owner, &error)) report_error(true);
    return serve(0, carry_out);
}
