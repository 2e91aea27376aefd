/* No connection can be made to the port $NO_ROUTE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>

int connect(int fd, const struct sockaddr *to, socklen_t size) {
    if (to->sa_family == AF_INET && ntohs(((struct sockaddr_in *)to)->sin_port) == atoi(getenv("NO_ROUTE")))
        return errno = EHOSTUNREACH, -1;
    return ((int (*)(int, const struct sockaddr *, socklen_t))dlsym(RTLD_NEXT, "connect"))(fd, to, size);
}
