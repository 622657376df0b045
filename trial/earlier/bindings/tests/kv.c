/* The sample program `kv` in C, for the check from outside to drive. */

#include "kv_lines.h"

static tg_volume *volume;

static tg_code carry_out(const char *op, const char *key, const char *value) {
    if (!strcmp(op, "get")) {
        tg_bytes found;
        if (tg_get(volume, key, strlen(key), &found, &error)) return error.code;
        report_value((const char *)found.data);
        tg_bytes_free(&found);
        return TG_OK;
    }
    uint64_t counter;
    tg_code code = value ? tg_put(volume, key, strlen(key), value, strlen(value), &counter, &error)
                         : tg_delete(volume, key, strlen(key), &counter, &error);
    if (!code) report_counter(counter);
    return code;
}

int main(void) {
    uint64_t epoch = 0;
    if (tg_open(&volume, &error) || tg_epoch(volume, &epoch, &error)) report_error(true);
    return serve(epoch, carry_out);
}
