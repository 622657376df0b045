/* Checks the C interface from inside an enclave. Its argument names the part to run. */
#define _POSIX_C_SOURCE 200809L
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <unistd.h>

#include "checking.h"

static void bad_arguments(void) {
    tg_volume *volume, *again;
    tg_bytes value;
    tg_pairs pairs;
    BAD(tg_open(NULL, &error));
    OK(tg_open(&volume, &error));
    BAD(tg_open(&again, &error));
    CHECK(again == NULL);

    BAD(tg_put(NULL, "k", 1, "v", 1, NULL, &error));
    BAD(tg_put((tg_volume *)&error, "k", 1, "v", 1, NULL, &error));
    BAD(tg_put(volume, NULL, 1, "v", 1, NULL, &error));
    CHECK(strstr(error.message, "`key`") && !strcmp(error.name, "bad_request"));
    BAD(tg_put(volume, "k", 1, "v", (size_t)-1, NULL, &error));
    CHECK(tg_put(volume, "k", 1, NULL, 1, NULL, NULL) == TG_BAD_REQUEST);
    static char large[(1 << 20) + 1];
    FAILS(TG_TOO_LARGE, tg_put(volume, "k", 1, large, sizeof large, NULL, &error));
    CHECK(!error.in_doubt && !error.fatal && error.exit_code == 1);
    FAILS(TG_TOO_LARGE, tg_get(volume, large, 1025, &value, &error));
    BAD(tg_get(volume, "k", 1, NULL, &error));
    BAD(tg_scan(volume, NULL, 0, NULL, &error));
    BAD(tg_attest(volume, "n", 1, NULL, &error));
    BAD(tg_epoch(volume, NULL, &error));
    BAD(tg_setting(NULL, &value, &error));
    BAD(tg_setting("\xff", &value, &error));
    BAD(tg_batch(volume, NULL, 1, NULL, NULL, &error));
    tg_step steps[] = {{TG_PUT, "k", 1, "v", 1}, {0, "k", 1, NULL, 0}};
    BAD(tg_batch(volume, steps, 2, NULL, NULL, &error));
    BAD(tg_owner_confirm((tg_owner *)volume, NULL, &error));
    tg_key_free((tg_key *)volume);
    tg_bytes_free(NULL);
    tg_pairs_free(NULL);

    OK(tg_scan(volume, NULL, 0, &pairs, &error));
    CHECK(pairs.count == 0);
    tg_pairs_free(&pairs);
    OK(tg_close(volume, &error));
    BAD(tg_get(volume, "k", 1, &value, &error));
    BAD(tg_close(volume, &error));
}

/* The test takes the volume over when this waits. */
static void fencing(void) {
    tg_volume *volume;
    tg_bytes value;
    tg_pairs pairs;
    uint64_t epoch, counter;
    size_t failed;
    OK(tg_open(&volume, &error));
    OK(tg_epoch(volume, &epoch, &error));
    tg_step steps[] = {
        {TG_PUT, "b", 1, "2", 1},
        {TG_EXPECT_ABSENT, "a", 1, NULL, 0},
        {TG_PUT, "a", 1, NULL, 0},
        {TG_EXPECT, "b", 1, "2", 1},
    };
    OK(tg_batch(volume, steps, 4, &counter, NULL, &error));
    CHECK(counter == epoch + 1);
    steps[0].value = "3";
    FAILS(TG_CONFLICT, tg_batch(volume, steps, 4, NULL, &failed, &error));
    CHECK(failed == 1);
    OK(tg_scan(volume, "", 0, &pairs, &error));
    CHECK(pairs.count == 2 && pairs.items[0].value.data && pairs.items[0].value.length == 0);
    CHECK(!strcmp((char *)pairs.items[1].value.data, "2"));
    tg_pairs_free(&pairs);
    tg_pairs_free(&pairs);
    /* The array is the program's to reorder and to shorten. */
    for (size_t kept = 0; kept <= 2; kept++) {
        OK(tg_scan(volume, "", 0, &pairs, &error));
        tg_pair first = pairs.items[0];
        pairs.items[0] = pairs.items[1];
        pairs.items[1] = first;
        pairs.count = kept;
        tg_pairs_free(&pairs);
    }
    OK(tg_delete(volume, "b", 1, NULL, &error));
    OK(tg_get(volume, "b", 1, &value, &error));
    CHECK(value.data == NULL);

    tg_sql *db;
    OK(tg_sql_open(volume, "db", &db, &error));
    OK(tg_sql_script(db, "CREATE TABLE t AS SELECT 1; SELECT * FROM t", &error));
    FAILS(TG_SQL_ERROR, tg_sql_script(db, "SELECT * FROM absent", &error));

    wait_for_test();
    /* A conflict tells of the state, so a replaced instance must not report one. */
    FAILS(TG_FENCED, tg_batch(volume, steps, 4, NULL, NULL, &error));
    CHECK(error.fatal && error.exit_code == 4);
    FAILS(TG_FENCED, tg_sql_script(db, "SELECT * FROM t", &error));
    FAILS(TG_FENCED, tg_wait_ended(volume, &error));
}

static void take_over(void) {
    tg_volume *volume;
    OK(tg_open(&volume, &error));
}

/* The test freezes the mesh when this waits. */
static void doubt(void) {
    tg_volume *volume;
    tg_bytes value;
    OK(tg_open(&volume, &error));
    wait_for_test();
    FAILS(TG_UNAVAILABLE, tg_put(volume, "k", 1, "v", 1, NULL, &error));
    CHECK(error.in_doubt && !error.fatal && error.exit_code == 3);
    FAILS(TG_UNAVAILABLE, tg_get(volume, "k", 1, &value, &error));
    CHECK(!error.in_doubt && value.data == NULL);
}

static tg_tx *old_tx;

/* Swaps the values of "a" and "b", and keeps that if `keep` says so. */
static bool swap(tg_tx *tx, void *keep) {
    tg_view a, b;
    old_tx = tx;
    BAD(tg_tx_get(tx, "a", 1, NULL, &error));
    OK(tg_tx_put(tx, "own", 3, "write", 5, &error));
    OK(tg_tx_get(tx, "own", 3, &a, &error));
    tg_pairs own;
    tg_bytes next;
    OK(tg_tx_scan_page(tx, &(tg_range){.prefix = "o", .prefix_length = 1}, 9, &own, &next, &error));
    CHECK(own.count == 1 && own.items->value.length == 5 && !next.data);
    tg_pairs_free(&own);
    OK(tg_tx_delete(tx, "own", 3, &error));
    OK(tg_tx_get(tx, "own", 3, &b, &error));
    CHECK(a.length == 5 && !memcmp(a.data, "write", 5) && !b.data);
    OK(tg_tx_get(tx, "a", 1, &a, &error));
    OK(tg_tx_get(tx, "b", 1, &b, &error));
    OK(tg_tx_put(tx, "a", 1, b.data, b.length, &error));
    OK(tg_tx_put(tx, "b", 1, a.data, a.length, &error));
    return *(bool *)keep;
}

/* The test freezes the mesh at the first wait, and wakes it at the second. */
static char too_large[2 << 20];

static tg_code start_put(tg_queue *queue, size_t length, void *context) {
    tg_step put = {TG_PUT, "key", 3, too_large, length};
    return tg_start_batch(queue, &put, 1, context, &error);
}

static void holding(void) {
    tg_volume *volume;
    tg_queue *holder, *queue;
    tg_completion ended;
    tg_bytes value;
    int kept, dropped;
    OK(tg_open(&volume, &error));
    OK(tg_queue_new_holding(volume, &holder, &error));
    OK(tg_queue_new(volume, &queue, &error));
    FAILS(TG_TOO_LARGE, start_put(holder, sizeof too_large, &kept));
    BAD(tg_queue_move(holder, &kept, queue, &error));
    OK(tg_start_attest(holder, "nonce", 5, &kept, &error));
    OK(start_put(holder, 2, &dropped));
    BAD(tg_queue_wait(holder, &ended, &error));
    BAD(tg_queue_move(holder, &kept, holder, &error));
    BAD(tg_queue_move(queue, &kept, NULL, &error));
    OK(tg_queue_move(holder, &dropped, NULL, &error));
    OK(tg_queue_move(holder, &kept, queue, &error));
    OK(tg_queue_wait(queue, &ended, &error));
    CHECK(ended.context == &kept && strstr((char *)ended.value.data, "challenge"));
    OK(tg_get(volume, "key", 3, &value, &error));
    CHECK(value.length == 2);
}

/* The instance ends if, and only if, a refusal on a queue can no longer be seen. */
static void unseen(const char *how) {
    tg_volume *volume;
    tg_queue *queue;
    tg_completion ended;
    tg_bytes value;
    size_t count;
    int descriptor;
    bool is_lost = strstr(how, "lost");
    OK(tg_open(&volume, &error));
    OK(tg_queue_new(volume, &queue, &error));
    if (strstr(how, "waited")) {
        /* The earlier call has the same context and the other fate. */
        OK(start_put(queue, is_lost ? 1 : sizeof too_large, NULL));
        OK(tg_get(volume, "key", 3, &value, &error));
        OK(tg_queue_take(queue, &ended, 1, &count, &error));
        CHECK(count == 1);
        OK(start_put(queue, is_lost ? sizeof too_large : 1, NULL));
        OK(tg_queue_wait(queue, &ended, &error));
    } else {
        OK(start_put(queue, sizeof too_large, NULL));
        OK(tg_get(volume, "key", 3, &value, &error));
        OK(tg_queue_descriptor(queue, &descriptor, &error));
        if (strstr(how, "taken")) {
            OK(tg_queue_take(queue, &ended, 1, &count, &error));
            CHECK(count == 1 && ended.error.code == TG_TOO_LARGE);
        }
    }
    if (strstr(how, "freed"))
        tg_queue_free(queue);
    else
        CHECK((tg_queue_abandon(queue, NULL, &error) != TG_OK) == is_lost);
    CHECK((tg_get(volume, "key", 3, &value, &error) != TG_OK) == is_lost);
    CHECK(!is_lost || error.fatal);
}

static void queue(void) {
    tg_volume *volume;
    tg_queue *queue;
    tg_completion ended[5];
    tg_usage usage;
    struct pollfd ready = {.events = POLLIN};
    bool yes = true, no = false;
    size_t count;
    OK(tg_open(&volume, &error));
    OK(tg_put(volume, "a", 1, "1", 1, NULL, &error));
    OK(tg_put(volume, "b", 1, "2", 1, NULL, &error));
    OK(tg_transact(volume, swap, &no, NULL, &error));
    BAD(tg_tx_delete(old_tx, "a", 1, &error));
    BAD(tg_transact(volume, NULL, NULL, NULL, &error));
    OK(tg_queue_new(volume, &queue, &error));
    OK(tg_queue_descriptor(queue, &ready.fd, &error));
    BAD(tg_start_get(queue, NULL, 1, NULL, &error));
    BAD(tg_start_scan_page(queue, NULL, 1, NULL, &error));
    BAD(tg_queue_take(queue, NULL, 1, &count, &error));
    BAD(tg_queue_wait(queue, ended, &error));

    wait_for_test();
    tg_step steps[] = {{TG_DELETE, "b", 1, NULL, 0}, {TG_EXPECT_ABSENT, "a", 1, NULL, 0}};
    OK(tg_start_transact(queue, swap, &yes, &error));
    OK(tg_start_get(queue, "a", 1, &ended[1], &error));
    OK(tg_start_batch(queue, steps, 2, &ended[2], &error));
    OK(tg_start_scan_page(queue, &(tg_range){0}, 1, &ended[3], &error));
    OK(tg_start_batch(queue, steps, 1, &ended[4], &error));
    OK(tg_queue_take(queue, ended, 5, &count, &error));
    CHECK(count == 0 && poll(&ready, 1, 100) == 0);

    wait_for_test();
    /* The descriptor stays readable while calls that have ended are left in the queue. */
    for (size_t taken = 0; taken < 4; taken += count) {
        CHECK(poll(&ready, 1, -1) == 1);
        OK(tg_queue_take(queue, ended + taken, 1, &count, &error));
    }
    OK(tg_queue_wait(queue, &ended[4], &error));
    for (int at = 0; at < 5; at++) {
        CHECK(ended[at].context == (at ? (void *)&ended[at] : &yes));
        CHECK(ended[at].error.code == (at == 2 ? TG_CONFLICT : TG_OK));
    }
    CHECK(ended[1].value.data[0] == '2' && ended[2].failed == 1);
    CHECK(ended[3].pairs.count == 1 && !strcmp((char *)ended[3].value.data, "b"));
    CHECK(ended[4].counter == ended[0].counter + 1);
    OK(tg_get_usage(volume, &usage, &error));
    CHECK(usage.keys == 1 && usage.bytes == 2 && usage.max_bytes > 1 << 20);
    tg_queue_free(queue);
    BAD(tg_start_get(queue, "a", 1, NULL, &error));
}

/* A thread that does not block the signal would take it, and that would end the process. */
static void signals(void) {
    tg_volume *volume;
    sigset_t wanted, before;
    int taken;
    OK(tg_open(&volume, &error));
    sigemptyset(&wanted);
    sigaddset(&wanted, SIGTERM);
    CHECK(!pthread_sigmask(SIG_BLOCK, &wanted, &before) && !sigismember(&before, SIGTERM));
    CHECK(!kill(getpid(), SIGTERM));
    OK(tg_put(volume, "k", 1, "v", 1, NULL, &error));
    CHECK(!sigwait(&wanted, &taken) && taken == SIGTERM);
}

static tg_head *old_head;

static int load_count(tg_head *head, void *count, tg_error *error) {
    uint64_t counter;
    int file;
    tg_key *key;
    tg_bytes state;
    uint8_t sealed[100];
    old_head = head;
    if (tg_head_counter(head, &counter, error)) return error->code;
    if (counter == 0) return tg_head_verify_empty(head, error);
    if (tg_head_open(head, counter, "count", &file, error)) return error->code;
    ssize_t length = read(file, sealed, sizeof sealed);
    close(file);
    if (length < 0) return TG_IO;
    if (tg_head_key(head, "count", &key, error)) return error->code;
    tg_code code = tg_key_open(key, sealed, length, &state, error);
    if (!code) code = tg_head_verify(head, state.data, state.length, error);
    if (!code) *(uint8_t *)count = state.data[0];
    tg_bytes_free(&state);
    tg_key_free(key);
    return code;
}

/* Counts its launches in a file of its own. */
static void bare(void) {
    tg_owner *owner;
    tg_draft *draft;
    tg_synced *synced;
    tg_key *key;
    tg_bytes sealed;
    tg_file files[2];
    size_t file_count;
    uint64_t drafted, acked, length;
    uint8_t count = 0;
    tg_writer *file, *abandoned;
    BAD(tg_bare_open(NULL, NULL, &owner, &error));
    if (tg_bare_open(load_count, &count, &owner, &error)) {
        puts(error.name);
        exit(error.exit_code);
    }
    BAD(tg_head_verify_empty(old_head, &error));
    count++;
    OK(tg_owner_key(owner, "count", &key, &error));
    FAILS(TG_TOO_LARGE, tg_key_seal(key, &count, (size_t)1 << 36, &sealed, &error));
    OK(tg_key_seal(key, &count, 1, &sealed, &error));
    OK(tg_draft_begin(owner, &draft, &drafted, &error));
    BAD(tg_writer_create(draft, "../count", &file, &error));
    BAD(tg_writer_create(draft, "count", NULL, &error));
    BAD(tg_draft_include(draft, NULL, &error));
    BAD(tg_draft_include(draft, (tg_writer *)key, &error));
    OK(tg_writer_replace(draft, "count", &file, &error));
    BAD(tg_writer_write(file, NULL, 1, &error));
    OK(tg_writer_write(file, "a first try", 11, &error));
    OK(tg_writer_take_back(file, &error));
    FAILS(TG_IO, tg_writer_reserve(file, INT64_MAX, &error));
    CHECK(!error.fatal && (errno == EFBIG || errno == ENOSPC));
    OK(tg_writer_reserve(file, 4096, &error));
    OK(tg_writer_write(file, sealed.data, sealed.length, &error));
    BAD(tg_advance((tg_synced *)draft, NULL, &error));
    OK(tg_draft_sync(draft, &count, 1, &synced, &error));
    BAD(tg_writer_create(draft, "late", &abandoned, &error));
    OK(tg_advance(synced, &acked, &error));
    BAD(tg_advance(synced, NULL, &error));

    OK(tg_draft_begin(owner, &draft, NULL, &error));
    OK(tg_writer_create(draft, "abandoned", &abandoned, &error));
    OK(tg_draft_include(draft, file, &error));
    OK(tg_writer_write(file, "abandoned", 9, &error));
    tg_draft_free(draft);
    tg_writer_free(abandoned);
    OK(tg_writer_take_back(file, &error));
    OK(tg_writer_length(file, &length, &error));
    CHECK(length == sealed.length);
    tg_writer_free(file);
    BAD(tg_writer_write(file, "late", 4, &error));
    BAD(tg_owner_files(owner, NULL, 2, &file_count, &error));
    OK(tg_owner_files(owner, files, 2, &file_count, &error));
    CHECK(acked == drafted && file_count == 1 && files[0].counter == acked);
    OK(tg_owner_close(owner, &error));
    printf("launch %d\n", count);
}

int main(int argc, char **argv) {
    const char *part = argv[argc - 1];
    if (!strcmp(part, "bad_arguments")) bad_arguments();
    if (!strcmp(part, "fencing")) fencing();
    if (!strcmp(part, "take_over")) take_over();
    if (!strcmp(part, "doubt")) doubt();
    if (!strcmp(part, "queue")) queue();
    if (!strcmp(part, "holding")) holding();
    if (!strncmp(part, "unseen_", 7)) unseen(part + 7);
    if (!strcmp(part, "signals")) signals();
    if (!strcmp(part, "bare")) bare();
    printf("%s passed\n", part);
    return 0;
}
