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

/* A byte takes 250 ns. Up to 200 ms that the link was idle, or that a sleep overshot, are made up. */
static void delay_input(const char *path, ssize_t byte_count) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static long total_bytes, free_at_ns;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long now_ns = now.tv_sec * 1000000000 + now.tv_nsec;
    pthread_mutex_lock(&mutex);
    if (free_at_ns < now_ns - 200000000) free_at_ns = now_ns - 200000000;
    long delay_ns = (free_at_ns += byte_count * 250) - now_ns;
    int is_counted = truncate(path, total_bytes += byte_count) == 0;
    pthread_mutex_unlock(&mutex);
    if (is_counted && delay_ns > 0) usleep(delay_ns / 1000);
}

ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
    const char *path = getenv("MTU_FAULT_FILE");
    int byte_count = 0;
    if (path && access(path, F_OK) == 0 && ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count > 1400) {
        errno = EAGAIN;
        return -1;
    }
    int is_slow = (path = getenv("SLOW_LINK_FILE")) && access(path, F_OK) == 0;
    ssize_t result = syscall(SYS_recvfrom, descriptor, buffer, length, flags, NULL, NULL);
    if (is_slow && result > 4096) delay_input(path, result);
    return result;
}
