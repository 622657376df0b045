/* In C++, tallyguard.h includes this. No exception can pass through the library, so each call that
 * takes a callback is replaced by one that catches it first, and fails with the text of what().
 *
 * A body fails as by tg_tx_fail, a SQL function, an aggregate or a collation as by tg_sql_fail, and a
 * loader with TG_BAD_REQUEST. */

#ifndef TALLYGUARD_CXX_H
#define TALLYGUARD_CXX_H

#include "tallyguard.h"

extern "C++" {

#include <cstdio>
#include <exception>
#include <map>
#include <mutex>

namespace tg_cxx {

template <class Work, class Fail> void catching(Work work, Fail fail) {
    try {
        work();
    } catch (const std::exception &thrown) {
        fail(thrown.what());
    } catch (...) {
        // pthread_exit unwinds too, and must not be stopped.
        if (!std::current_exception()) throw;
        fail("the program threw an exception");
    }
}

template <class Callback> struct bound {
    Callback callback;
    void *context;
};

// A completion gives the body's context back, so that cannot be replaced. A body runs on its caller's thread.
inline tg_body &next_body() {
    static thread_local tg_body body;
    return body;
}

inline tg_body guarded(tg_body body) {
    if (!body) return nullptr;
    next_body() = body;
    return [](tg_tx *tx, void *context) -> bool {
        bool keeps_writes = false;
        catching([&] { keeps_writes = next_body()(tx, context); },
                 [&](const char *why) { tg_tx_fail(tx, why, nullptr); });
        return keeps_writes;
    };
}

inline int load(tg_head *head, void *context, tg_error *error) {
    auto it = static_cast<bound<tg_loader> *>(context);
    int code = TG_BAD_REQUEST;
    catching([&] { code = it->callback(head, it->context, error); },
             [&](const char *why) { std::snprintf(error->message, sizeof error->message, "%s", why); });
    return code;
}

struct sql_callbacks {
    tg_sql_function function;
    tg_sql_step step;
    tg_sql_finish finish;
    tg_sql_compare compare;
    void *context;
};

// The library frees no context, so each different set is kept once, for good.
inline void *kept(sql_callbacks wanted) {
    static std::mutex mutex;
    static auto all = new std::multimap<void *, sql_callbacks>;
    std::lock_guard<std::mutex> lock(mutex);
    for (auto same = all->equal_range(wanted.context); same.first != same.second; ++same.first) {
        sql_callbacks &it = same.first->second;
        if (it.function == wanted.function && it.step == wanted.step && it.finish == wanted.finish &&
            it.compare == wanted.compare)
            return &it;
    }
    return &all->emplace(wanted.context, wanted)->second;
}

template <class Work> void failing(tg_sql_call *call, Work work) {
    catching(work, [&](const char *why) { tg_sql_fail(call, why, nullptr); });
}

inline void function(tg_sql_call *call, const tg_sql_value *arguments, size_t count, void *context) {
    auto it = static_cast<sql_callbacks *>(context);
    failing(call, [&] { it->function(call, arguments, count, it->context); });
}

inline void step(tg_sql_call *call, void *state, const tg_sql_value *arguments, size_t count, void *context) {
    auto it = static_cast<sql_callbacks *>(context);
    failing(call, [&] { it->step(call, state, arguments, count, it->context); });
}

inline void finish(tg_sql_call *call, void *state, void *context) {
    auto it = static_cast<sql_callbacks *>(context);
    failing(call, [&] { it->finish(call, state, it->context); });
}

inline int compare(const char *left, size_t left_length, const char *right, size_t right_length, void *context) {
    auto it = static_cast<sql_callbacks *>(context);
    int order = 0;
    failing(nullptr, [&] { order = it->compare(left, left_length, right, right_length, it->context); });
    return order;
}

}  // namespace tg_cxx

TG_MUST_USE inline tg_code tg_cxx_transact(tg_volume *volume, tg_body body, void *context, uint64_t *counter,
                                           tg_error *error) {
    return tg_transact(volume, tg_cxx::guarded(body), context, counter, error);
}

TG_MUST_USE inline tg_code tg_cxx_start_transact(tg_queue *queue, tg_body body, void *context, tg_error *error) {
    return tg_start_transact(queue, tg_cxx::guarded(body), context, error);
}

TG_MUST_USE inline tg_code tg_cxx_bare_open(tg_loader load, void *context, tg_owner **owner, tg_error *error) {
    tg_cxx::bound<tg_loader> loader = {load, context};
    return tg_bare_open(load ? tg_cxx::load : nullptr, &loader, owner, error);
}

TG_MUST_USE inline tg_code tg_cxx_sql_add_function(tg_sql *db, const char *name, int arity, bool is_deterministic,
                                                   tg_sql_function function, void *context, tg_error *error) {
    return tg_sql_add_function(db, name, arity, is_deterministic, function ? tg_cxx::function : nullptr,
                               tg_cxx::kept({function, nullptr, nullptr, nullptr, context}), error);
}

TG_MUST_USE inline tg_code tg_cxx_sql_add_aggregate(tg_sql *db, const char *name, int arity, size_t state_size,
                                                    tg_sql_step step, tg_sql_finish finish, void *context,
                                                    tg_error *error) {
    return tg_sql_add_aggregate(db, name, arity, state_size, step ? tg_cxx::step : nullptr,
                                finish ? tg_cxx::finish : nullptr,
                                tg_cxx::kept({nullptr, step, finish, nullptr, context}), error);
}

TG_MUST_USE inline tg_code tg_cxx_sql_add_collation(tg_sql *db, const char *name, tg_sql_compare compare,
                                                    void *context, tg_error *error) {
    return tg_sql_add_collation(db, name, compare ? tg_cxx::compare : nullptr,
                                tg_cxx::kept({nullptr, nullptr, nullptr, compare, context}), error);
}

}  // extern "C++"

#define tg_transact tg_cxx_transact
#define tg_start_transact tg_cxx_start_transact
#define tg_bare_open tg_cxx_bare_open
#define tg_sql_add_function tg_cxx_sql_add_function
#define tg_sql_add_aggregate tg_cxx_sql_add_aggregate
#define tg_sql_add_collation tg_cxx_sql_add_collation

#endif
