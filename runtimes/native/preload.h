// What the parts of the library in /etc/ld.so.preload share. preload.c says what it is for.
#pragma once
#undef _FORTIFY_SOURCE

#define EXPORT __attribute__((visibility("default")))
#define ALIAS(name) EXPORT __attribute__((alias(name)))

// A container image may have a glibc as old as 2.17, so this library uses nothing newer. Until 2.34, these are in libdl.
#ifdef __x86_64__
__asm__(".symver dlsym, dlsym@GLIBC_2.2.5");
__asm__(".symver dlerror, dlerror@GLIBC_2.2.5");
__asm__(".symver dlvsym, dlvsym@GLIBC_2.2.5");
#endif

// Opens a file of /proc that the sandbox's lacks, for the code at `caller`. If there is none, it returns -1 and leaves `errno`.
int generate_file(const void *caller, const char *path, int flags);
