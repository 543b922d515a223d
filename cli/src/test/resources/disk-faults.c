/*
 * An LD_PRELOAD library that makes system calls fail as a bad disk or a limited file system does.
 *
 * A file $DISK_FAULTS/bad-block-INODE holds an offset. Reads and writes that cover that byte of the inode return EIO,
 * until a truncation frees it. With repair-on-write, a write of its whole page ends that too, and until then every
 * buffered read or partial write of the file fails, as if one folio held all of it. While
 * $DISK_FAULTS/hang-reads exists, reads of table files block. While
 * $DISK_FAULTS/no-direct-io exists, O_DIRECT returns EINVAL. With slow-syncs, fdatasync takes 500 ms, and with
 * hang-large-syncs it blocks for a file above 512 KiB. With fail-ingestion-sync, the syncs of manifests return EIO from
 * the one of an ingested file's record on. With large-blocks, the file system reports blocks of 16 KiB. With
 * hang-partial-writes, a writev to a file named *.partial creates write-is-blocked, and blocks.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static bool has_fault(const char *name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("DISK_FAULTS"), name);
    return access(path, F_OK) == 0;
}

/* Returns the offset of the bad byte, or -1. Writes the name of its control file to `path`. */
static off_t find_bad_offset(int descriptor, char path[PATH_MAX]) {
    struct stat status;
    long offset = -1;
    if (fstat(descriptor, &status) == 0) {
        snprintf(path, PATH_MAX, "%s/bad-block-%lu", getenv("DISK_FAULTS"), status.st_ino);
        FILE *file = fopen(path, "re");
        if (file != NULL) {
            offset = fscanf(file, "%ld", &offset) == 1 ? offset : -1;
            fclose(file);
        }
    }
    return offset;
}

static ssize_t transfer_bytes(long call, int descriptor, const void *buffer, size_t count, off_t offset) {
    char path[PATH_MAX];
    off_t bad_offset = find_bad_offset(descriptor, path);
    off_t page_offset = bad_offset / 4096 * 4096;
    bool is_torn = bad_offset >= 0 && has_fault("repair-on-write");
    if (is_torn && call == SYS_pwrite64 && offset <= page_offset && offset + (off_t) count >= page_offset + 4096) {
        unlink(path);
    } else if ((is_torn && !(fcntl(descriptor, F_GETFL) & O_DIRECT))
            || (bad_offset >= offset && bad_offset < offset + (off_t) count)) {
        errno = EIO;
        return -1;
    }
    return syscall(call, descriptor, buffer, count, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off_t offset) {
    while ((fcntl(descriptor, F_GETFL) & O_DIRECT) && has_fault("hang-reads")) {
        usleep(10000);
    }
    return transfer_bytes(SYS_pread64, descriptor, buffer, count, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t count, off_t offset) {
    return transfer_bytes(SYS_pwrite64, descriptor, buffer, count, offset);
}

/* The first sync after the link records the file's number, and the second the file. */
static _Thread_local int syncs_until_ingestion;
static volatile bool manifest_syncs_fail;

int link(const char *from, const char *to) {
    if (strstr(to, "ingestion.link") != NULL && has_fault("fail-ingestion-sync")) {
        syncs_until_ingestion = 2;
    }
    return syscall(SYS_linkat, AT_FDCWD, from, AT_FDCWD, to, 0);
}

static bool is_failing_manifest_sync(int descriptor) {
    char name[PATH_MAX], path[PATH_MAX] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
    if (readlink(name, path, sizeof path - 1) < 0 || strstr(path, "/MANIFEST-") == NULL) {
        return false;
    }
    if (syncs_until_ingestion > 0 && --syncs_until_ingestion == 0) {
        manifest_syncs_fail = true;
    }
    return manifest_syncs_fail;
}

int fdatasync(int descriptor) {
    struct stat status;
    if (is_failing_manifest_sync(descriptor)) {
        errno = EIO;
        return -1;
    }
    while (has_fault("hang-large-syncs") && fstat(descriptor, &status) == 0 && status.st_size > 1 << 19) {
        usleep(10000);
    }
    usleep(has_fault("slow-syncs") ? 500000 : 0);
    return syscall(SYS_fdatasync, descriptor);
}

int ftruncate64(int descriptor, off_t size) {
    char path[PATH_MAX];
    if (find_bad_offset(descriptor, path) >= size) {
        unlink(path);
    }
    return syscall(SYS_ftruncate, descriptor, size);
}

static volatile int partial_descriptor = -1;

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
    while (descriptor == partial_descriptor && has_fault("hang-partial-writes")) {
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/write-is-blocked", getenv("DISK_FAULTS"));
        mknod(path, S_IFREG | 0600, 0);
        usleep(10000);
    }
    return syscall(SYS_writev, descriptor, buffers, count);
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = va_arg(arguments, mode_t);
    va_end(arguments);
    if ((flags & O_DIRECT) && has_fault("no-direct-io")) {
        errno = EINVAL;
        return -1;
    }
    int descriptor = syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    struct stat status;
    char control_path[PATH_MAX];
    /* A new file may reuse the inode of a deleted one. */
    if (descriptor >= 0 && (flags & O_CREAT) && fstat(descriptor, &status) == 0 && status.st_size == 0
            && find_bad_offset(descriptor, control_path) >= 0) {
        unlink(control_path);
    }
    if (strstr(path, ".partial") != NULL) {
        partial_descriptor = descriptor;
    }
    return descriptor;
}

ssize_t pread(int, void *, size_t, off_t) __attribute__((alias("pread64")));
int open(const char *, int, ...) __attribute__((alias("open64")));

static int enlarge_blocks(int result, struct statvfs64 *status) {
    if (result == 0 && has_fault("large-blocks")) {
        status->f_frsize = 16384;
    }
    return result;
}

int statvfs64(const char *path, struct statvfs64 *status) {
    int (*original)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
    return enlarge_blocks(original(path, status), status);
}

int fstatvfs64(int descriptor, struct statvfs64 *status) {
    int (*original)(int, struct statvfs64 *) = dlsym(RTLD_NEXT, "fstatvfs64");
    return enlarge_blocks(original(descriptor, status), status);
}
