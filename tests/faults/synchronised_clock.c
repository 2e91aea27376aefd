/* Preloaded: the kernel reports that the clock of WRONG_CLOCK is synchronised. */
#include <stdlib.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>

int adjtimex(struct timex *state) {
    char seconds[64] = "";
    if (readlink(getenv("WRONG_CLOCK"), seconds, sizeof seconds - 1) < 0) return -1;
    *state = (struct timex){.status = STA_PLL, .time.tv_sec = time(NULL) + atol(seconds)};
    return TIME_OK;
}
