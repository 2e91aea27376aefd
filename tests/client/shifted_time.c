/* Preloaded: `time`, by which OpenSSL judges certificates, is SHIFT seconds out. */
#include <stdlib.h>
#include <time.h>

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    now.tv_sec += atol(getenv("SHIFT"));
    return result ? *result = now.tv_sec : now.tv_sec;
}
