/* A withheld body switches to another coroutine, which commits.
 * With "inside", the coroutines' stacks are parts of the thread's own.
 * With "false", the program declares that it has no coroutines, and with "stop" it takes that back.
 * With "late", a body has run before that declaration, and with "batch", a batch.
 * With "moved", another thread resumes the body.
 * With "jump", a closure on another connection is left by longjmp, and with "leap", a plain body.
 * With "overlap", two bodies first wait in turn, and the commit comes after both have returned. */
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <tallyguard_sqlite.h>
#include <ucontext.h>

enum { STACK = 1 << 20 };

static sqlite3 *db;
static char *stacks;
static ucontext_t hub, coroutines[2], *running;

static void resume(int which) { swapcontext(&hub, running = &coroutines[which]); }

static void body(void *unused) {
    (void)unused;
    swapcontext(running, &hub);
}

static void *resume_elsewhere(void *result) { return resume(0), result; }

static void nothing(void *unused) { (void)unused; }

static jmp_buf outside;

static void leap(void *unused) { (void)unused, longjmp(outside, 1); }

static int jump(sqlite3 *own, void *unused) { return (void)own, leap(unused), 0; }

static void leave_by_longjmp(bool is_closure) {
    static sqlite3 *own;
    static int result;
    if (sqlite3_open("own", &own)) exit(1);
    if (setjmp(outside)) return;
    exit(1 + (is_closure ? tg_sqlite_transact(own, jump, NULL, &result, NULL)
                         : tg_sqlite_withhold(leap, NULL, NULL)));
}

static void call(void) {
    tg_error error;
    puts(tg_sqlite_withhold(body, NULL, &error) ? error.name : "confirmed");
}

static void start(int which) {
    ucontext_t *it = &coroutines[which];
    getcontext(it);
    it->uc_stack.ss_sp = stacks + which * STACK, it->uc_stack.ss_size = STACK, it->uc_link = &hub;
    makecontext(it, call, 0);
    resume(which);
}

int main(void) {
    tg_volume *volume;
    char line[40], inside[2 * STACK];
    if (tg_open(&volume, NULL) || tg_sqlite_register(volume, tg_linked_sqlite, true, NULL, NULL) ||
        sqlite3_open("db", &db) ||
        sqlite3_exec(db, "CREATE TABLE IF NOT EXISTS t (v); SELECT * FROM t", NULL, NULL, NULL))
        return 1;
    setlinebuf(stdout);
    if (!fgets(line, sizeof line, stdin)) return 0;
    if (strstr(line, "late") && tg_sqlite_withhold(nothing, NULL, NULL)) return 1;
    if (strstr(line, "batch")) tg_sqlite_start_batch(&(uint64_t){0});
    if (strstr(line, "false")) puts(tg_sqlite_declare_no_coroutines() ? "declared" : "too late");
    if (strstr(line, "stop")) tg_sqlite_stop_withholding();
    stacks = strstr(line, "inside") ? inside : malloc(sizeof inside);
    if (strstr(line, "jump") || strstr(line, "leap")) leave_by_longjmp(strstr(line, "jump"));
    else start(0);
    if (strstr(line, "overlap")) start(1), resume(0), resume(1);
    if (strstr(line, "moved")) {
        pthread_t other;
        if (pthread_create(&other, NULL, resume_elsewhere, NULL) || pthread_join(other, NULL)) return 1;
    }
    puts("waiting");
    getchar();
    int result = sqlite3_exec(db, "INSERT INTO t VALUES (1)", NULL, NULL, NULL);
    tg_error error;
    puts(tg_sqlite_cause(result, &error) ? error.name : result ? "failed" : "committed");
    return 0;
}
