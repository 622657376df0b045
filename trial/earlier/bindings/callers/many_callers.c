/* Many callers that share one volume, as README.md describes. */
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tallyguard.h>
#include <time.h>
#include <unistd.h>

enum { ACCOUNTS = 4, MAX_CALLERS = 64, MAX_TIMES = 1 << 22 };

typedef struct {
    pthread_t thread;
    long long random, started, attempt, total;
    char *value;
} caller;

static tg_volume *volume;
static bool is_guess;
static long long until, keys_or_budget, times[MAX_TIMES];
static size_t size;
static _Atomic size_t time_count;

static long long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void check(tg_code code) {
    if (code) exit(1);
}

/* Leaves the value in the caller's buffer. Once the volume has ended, the whole call fails. */
static long long load(tg_tx *tx, caller *self, const char *key) {
    tg_view found;
    long long number;
    if (tg_tx_get(tx, key, strlen(key), &found, NULL) || !found.data) memset(self->value, 0, size);
    else memcpy(self->value, found.data, size);
    memcpy(&number, self->value, sizeof number);
    return number;
}

static long long add(tg_tx *tx, caller *self, const char *key, long long amount) {
    long long sum = load(tx, self, key) + amount;
    memcpy(self->value, &sum, sizeof sum);
    check(tg_tx_put(tx, key, strlen(key), self->value, size, NULL));
    return sum;
}

static const char *name(char key[24], long long number) {
    sprintf(key, "%lld", number);
    return key;
}

static bool body(tg_tx *tx, void *context) {
    caller *self = context;
    char key[24];
    if (!is_guess) return add(tx, self, name(key, self->random % keys_or_budget), 1);
    self->attempt = load(tx, self, "spent") < keys_or_budget ? add(tx, self, "spent", 1) : 0;
    add(tx, self, name(key, self->random % ACCOUNTS), -7);
    add(tx, self, name(key, self->random / ACCOUNTS % ACCOUNTS), 7);
    self->total = 0;
    for (int account = 0; account < ACCOUNTS; account++)
        self->total += load(tx, self, name(key, account));
    return true;
}

static bool goes_on(caller *self) {
    self->random = self->random * 48271 % 0x7fffffff;
    return (self->started = now_ns()) < until;
}

static void finish(caller *self, const tg_error *error) {
    if (error->code) puts(error->name);
    else if (is_guess) printf("%lld %lld\n", self->attempt, self->total);
    else times[time_count++ % MAX_TIMES] = now_ns() - self->started;
    if (error->fatal) _exit(error->exit_code);
}

static void *on_a_thread(void *self) {
    while (goes_on(self)) {
        tg_error error = {0};
        error.code = tg_transact(volume, body, self, NULL, &error);
        finish(self, &error);
    }
    return NULL;
}

static void in_one_loop(caller *callers, int in_flight) {
    tg_queue *queue;
    struct pollfd ready = {.events = POLLIN};
    check(tg_queue_new(volume, &queue, NULL));
    check(tg_queue_descriptor(queue, &ready.fd, NULL));
    for (int at = 0; at < in_flight; at++) {
        goes_on(&callers[at]);
        check(tg_start_transact(queue, body, &callers[at], NULL));
    }
    while (in_flight > 0 && poll(&ready, 1, -1) > 0) {
        tg_completion ended[MAX_CALLERS];
        size_t count;
        check(tg_queue_take(queue, ended, MAX_CALLERS, &count, NULL));
        for (tg_completion *call = ended; call < ended + count; call++) {
            finish(call->context, &call->error);
            if (goes_on(call->context)) check(tg_start_transact(queue, body, call->context, NULL));
            else in_flight--;
        }
    }
    tg_queue_free(queue);
}

static void report(void) {
    tg_pairs pairs;
    long long sum = 0, number;
    check(tg_scan(volume, NULL, 0, &pairs, NULL));
    for (size_t at = 0; at < pairs.count; at++) {
        memcpy(&number, pairs.items[at].value.data, sizeof number);
        sum += number;
    }
    tg_pairs_free(&pairs);
    printf("%lld", sum);
    for (size_t at = 0; at < time_count && at < MAX_TIMES; at++) printf(" %lld", times[at]);
    puts("");
}

int main(void) {
    char style[8], kind[8];
    int count;
    long long ms;
    check(tg_open(&volume, NULL));
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%d\n", (int)getpid());
    while (scanf("%7s %7s %d %lld %lld %zu", style, kind, &count, &ms, &keys_or_budget, &size) == 6) {
        caller callers[MAX_CALLERS];
        if (count > MAX_CALLERS) return 1;
        for (int at = 0; at < count; at++)
            callers[at] = (caller){.random = (at + 1) * 7919, .value = malloc(size)};
        is_guess = !strcmp(kind, "guess");
        time_count = 0;
        until = now_ns() + ms * 1000000;
        if (strcmp(style, "threads")) {
            in_one_loop(callers, count);
        } else {
            for (caller *it = callers; it < callers + count; it++)
                pthread_create(&it->thread, NULL, on_a_thread, it);
            for (caller *it = callers; it < callers + count; it++) pthread_join(it->thread, NULL);
        }
        for (int at = 0; at < count; at++) free(callers[at].value);
        report();
    }
    return 0;
}
