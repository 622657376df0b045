// Throws in each kind of callback. Its call fails with the exception's text, and saves nothing.

#include <cassert>
#include <cstdio>
#include <cstring>
#include <stdexcept>
#include <tallyguard.h>

static tg_error error;

static void raise_it() { throw std::runtime_error("no such account"); }

static bool tells(const tg_error &failure) { return std::strstr(failure.message, "no such account"); }

static bool body(tg_tx *tx, void *throws) {
    assert(tg_tx_put(tx, "k", 1, "v", 1, &error) == TG_OK);
    if (throws) raise_it();
    return true;
}

static void in_bodies(tg_volume *volume) {
    assert(tg_transact(volume, body, volume, nullptr, &error) == TG_BAD_REQUEST && tells(error));
    auto throws_a_number = [](tg_tx *, void *) -> bool { throw 7; };
    assert(tg_transact(volume, throws_a_number, nullptr, nullptr, &error) == TG_BAD_REQUEST);
    assert(tg_transact(volume, nullptr, nullptr, nullptr, &error) == TG_BAD_REQUEST);

    tg_queue *queue;
    tg_completion done;
    assert(tg_queue_new(volume, &queue, &error) == TG_OK);
    assert(tg_start_transact(queue, body, volume, &error) == TG_OK);
    assert(tg_queue_wait(queue, &done, &error) == TG_OK);
    assert(done.context == volume && done.error.code == TG_BAD_REQUEST && tells(done.error));

    tg_bytes value;
    assert(tg_get(volume, "k", 1, &value, &error) == TG_OK && !value.data);
    assert(tg_transact(volume, body, nullptr, nullptr, &error) == TG_OK);
    assert(tg_get(volume, "k", 1, &value, &error) == TG_OK && value.data);
}

static void in_sql(tg_volume *volume) {
    tg_sql *db;
    assert(tg_sql_open(volume, "main", &db, &error) == TG_OK);
    auto function = [](tg_sql_call *, const tg_sql_value *, size_t, void *context) {
        assert(context == &error);
        raise_it();
    };
    auto step = [](tg_sql_call *, void *, const tg_sql_value *throws, size_t, void *) {
        if (throws->integer) raise_it();
    };
    auto finish = [](tg_sql_call *, void *, void *) { raise_it(); };
    assert(tg_sql_add_function(db, "one", 0, false, function, &error, &error) == TG_OK);
    assert(tg_sql_add_aggregate(db, "many", 1, 0, step, finish, &error, &error) == TG_OK);
    for (const char *sql : {"SELECT one()", "SELECT many(0)", "SELECT many(1)"})
        assert(tg_sql_execute(db, sql, nullptr, 0, nullptr, &error) == TG_SQL_ERROR && tells(error));

    auto compare = [](const char *left, size_t, const char *right, size_t, void *) -> int {
        if (*left == '!' || *right == '!') raise_it();
        return *left - *right;
    };
    auto run = [&](const char *sql) { return tg_sql_execute(db, sql, nullptr, 0, nullptr, &error); };
    assert(tg_sql_add_collation(db, "picky", compare, nullptr, &error) == TG_OK);
    assert(run("CREATE TABLE t (k INTEGER PRIMARY KEY, v UNIQUE COLLATE picky)") == TG_OK);
    assert(run("INSERT INTO t VALUES (1, 'a'), (2, '!')") == TG_SQL_ERROR && tells(error));
    assert(run("INSERT INTO t VALUES (1, 'a'), (2, 'b')") == TG_OK);
    assert(tg_sql_fail(nullptr, "outside a collation", &error) == TG_BAD_REQUEST);
}

int main(int count, char **) {
    if (count > 1) {
        tg_owner *owner;
        auto load = [](tg_head *, void *, tg_error *) -> int { return raise_it(), TG_OK; };
        assert(tg_bare_open(load, nullptr, &owner, &error) == TG_BAD_REQUEST && tells(error));
    } else {
        tg_volume *volume;
        assert(tg_open(&volume, &error) == TG_OK);
        in_bodies(volume);
        in_sql(volume);
    }
    std::puts("it lives");
}
