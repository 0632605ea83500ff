/* Preloaded into one node. With FULL_DIRECTORY, no file can be created below that directory, as on a
   full XFS. With UNREADABLE_FILE, reads of that file's first block fail. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    const char *directory = getenv("FULL_DIRECTORY");
    if (directory && strncmp(path, directory, strlen(directory)) == 0 &&
        ((flags & O_TMPFILE) == O_TMPFILE || ((flags & O_CREAT) && access(path, F_OK) != 0))) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

static int is_unreadable(int descriptor, off64_t offset) {
    const char *path = getenv("UNREADABLE_FILE");
    struct stat expected, actual;
    if (!path || offset >= 4096 || stat(path, &expected) != 0 || fstat(descriptor, &actual) != 0 ||
        expected.st_dev != actual.st_dev || expected.st_ino != actual.st_ino) {
        return 0;
    }
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    if (is_unreadable(descriptor, 0)) return -1;
    return syscall(SYS_read, descriptor, buffer, length);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (is_unreadable(descriptor, offset)) return -1;
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
