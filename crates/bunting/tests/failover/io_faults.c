/* Preloaded into one node. Refuses connections to the ports in REFUSED_PORTS, each of which has a
   comma on both sides, unless the file CONNECTIVITY_FILE exists. Blocks positional writes while the
   file DISK_STALL_FILE exists, and fails them while DISK_FULL_FILE does.
   While the file MTU_FAULT_FILE exists, delivers no input of a socket that has over 1,400 bytes pending.
   While the file SLOW_LINK_FILE exists, all sockets together receive 4 MB/s, and its size is their total.
   Fails the vectored writes that start with REFUSED_REQUEST.
   Blocks the opening of another process's status while STATUS_STALL_FILE exists, and extends that file. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    const char *ports = getenv("REFUSED_PORTS");
    const char *path = getenv("CONNECTIVITY_FILE");
    if (ports && !(path && access(path, F_OK) == 0) && address->sa_family == AF_INET) {
        char port[8];
        snprintf(port, sizeof port, ",%d,", ntohs(((const struct sockaddr_in *)address)->sin_port));
        if (strstr(ports, port)) {
            errno = ENETUNREACH;
            return -1;
        }
    }
    return syscall(SYS_connect, descriptor, address, length);
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    const char *stall_path = getenv("STATUS_STALL_FILE");
    if (stall_path && fnmatch("/proc/[0-9]*/status", path, FNM_PATHNAME) == 0) {
        while (truncate(stall_path, 1) == 0) usleep(10000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    const char *path = getenv("DISK_STALL_FILE");
    while (path && access(path, F_OK) == 0) usleep(10000);
    if ((path = getenv("DISK_FULL_FILE")) && access(path, F_OK) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
    const char *prefix = getenv("REFUSED_REQUEST");
    if (prefix && count > 0 && buffers->iov_len >= strlen(prefix) &&
        memcmp(buffers->iov_base, prefix, strlen(prefix)) == 0) {
        errno = ECONNRESET;
        return -1;
    }
    return syscall(SYS_writev, descriptor, buffers, count);
}

/* The slow link. Sockets take turns with slots of up to SLOT_BYTES, as TCP flows share a link.
   A read before its slot fails with EAGAIN: a sleep would also stop the thread's other sockets. */
enum { SOCKET_COUNT_MAX = 4096, SLOT_BYTES = 65536, UNCOUNTED_BYTES_MAX = 4096, BYTE_NS = 250 };
/* Up to this much time that the link was idle, or that a reader was late, is made up. */
static const long CREDIT_NS = 200000000;

static struct link_socket {
    int is_registered, epoll_descriptor, needs_event;
    struct epoll_event event;
    long slot_bytes, slot_end_ns;
} link_sockets[SOCKET_COUNT_MAX];
static pthread_mutex_t link_mutex = PTHREAD_MUTEX_INITIALIZER;

static long get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

int epoll_ctl(int epoll_descriptor, int operation, int descriptor, struct epoll_event *event) {
    if (getenv("SLOW_LINK_FILE") && descriptor >= 0 && descriptor < SOCKET_COUNT_MAX) {
        struct link_socket socket = {0};
        if (operation != EPOLL_CTL_DEL) socket = (struct link_socket){1, epoll_descriptor, 0, *event};
        pthread_mutex_lock(&link_mutex);
        link_sockets[descriptor] = socket;
        pthread_mutex_unlock(&link_mutex);
    }
    return syscall(SYS_epoll_ctl, epoll_descriptor, operation, descriptor, event);
}

/* After EAGAIN or a short read, Tokio waits for an edge. EPOLL_CTL_MOD causes one if input is pending. */
static void *repeat_events(void *unused) {
    for (;; usleep(5000)) {
        long now_ns = get_time_ns();
        pthread_mutex_lock(&link_mutex);
        for (int descriptor = 0; descriptor < SOCKET_COUNT_MAX; descriptor++) {
            struct link_socket *socket = &link_sockets[descriptor];
            if (!socket->needs_event || socket->slot_end_ns > now_ns) continue;
            socket->needs_event = 0;
            syscall(SYS_epoll_ctl, socket->epoll_descriptor, EPOLL_CTL_MOD, descriptor, &socket->event);
        }
        pthread_mutex_unlock(&link_mutex);
    }
    return unused;
}

/* Returns how many of `pending_bytes` the caller may read now. Requires `link_mutex`. */
static long take_link_bytes(const char *path, struct link_socket *socket, long pending_bytes, long length) {
    static long total_bytes, free_at_ns;
    static pthread_t event_thread;
    if (!event_thread && pthread_create(&event_thread, NULL, repeat_events, NULL) != 0) abort();
    long now_ns = get_time_ns();
    socket->needs_event = 1;
    if (socket->slot_bytes == 0) {
        if (pending_bytes <= UNCOUNTED_BYTES_MAX) return length < UNCOUNTED_BYTES_MAX ? length : UNCOUNTED_BYTES_MAX;
        socket->slot_bytes = pending_bytes < SLOT_BYTES ? pending_bytes : SLOT_BYTES;
        if (free_at_ns < now_ns - CREDIT_NS) free_at_ns = now_ns - CREDIT_NS;
        socket->slot_end_ns = free_at_ns += socket->slot_bytes * BYTE_NS;
        if (truncate(path, total_bytes += socket->slot_bytes) != 0) socket->slot_end_ns = now_ns;
    }
    if (socket->slot_end_ns > now_ns) return 0;
    if (length > socket->slot_bytes) length = socket->slot_bytes;
    socket->slot_bytes -= length;
    return length;
}

ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
    const char *path = getenv("MTU_FAULT_FILE");
    int byte_count = 0;
    if (path && access(path, F_OK) == 0 && ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count > 1400) {
        errno = EAGAIN;
        return -1;
    }
    path = getenv("SLOW_LINK_FILE");
    if (path && access(path, F_OK) == 0 && length > 0 && ioctl(descriptor, FIONREAD, &byte_count) == 0) {
        if (descriptor >= SOCKET_COUNT_MAX) abort();
        struct link_socket *socket = &link_sockets[descriptor];
        pthread_mutex_lock(&link_mutex);
        /* The blocking sockets carry only the small requests of page channels. */
        if (socket->is_registered) length = take_link_bytes(path, socket, byte_count, length);
        pthread_mutex_unlock(&link_mutex);
        if (length == 0) {
            errno = EAGAIN;
            return -1;
        }
    }
    return syscall(SYS_recvfrom, descriptor, buffer, length, flags, NULL, NULL);
}
