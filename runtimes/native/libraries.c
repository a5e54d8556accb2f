// Looks in a library's file for the runtime's OpenSSL, and for instructions that draw without the C library.
#include "libraries.h"

#include <dlfcn.h>
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#define COUNT(array) (sizeof array / sizeof *array)
// How many bytes may lie between loading a system call's number and making the call.
#define SYSCALL_DISTANCE 64

bool is_runtimes_library(const char *path) {
  static const char *const folders[] = {"/usr/", "/lib/", "/lib64/", "/var/lang/", "/var/runtime/", "/.lanternfish/"};
  for (size_t index = 0; index < COUNT(folders); index++)
    if (starts_with(path, folders[index])) return true;
  return !*path;
}

// A copy of OpenSSL that the function has brought is seen when it asks the kernel for its seed.
static bool is_runtimes_openssl(const char *path, const char *symbol) {
  static const char *const families[] = {"RAND_", "BN_", "DH_", "DSA_", "EC_", "EVP_", "RSA_"};
  size_t index = 0;
  while (index < COUNT(families) && !starts_with(symbol, families[index])) index++;
  if (index == COUNT(families)) return false;
  void *library = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
  Dl_info owner;
  bool is_brought = library && !dlsym(RTLD_DEFAULT, symbol) && dladdr(dlsym(library, symbol), &owner) &&
                    !is_runtimes_library(owner.dli_fname);
  if (library) dlclose(library);
  return !is_brought;
}

// Whether these two bytes end a call, a jump, a conditional jump or an address that is relative to the instruction.
static bool precedes_offset(const unsigned char *at) {
  return at[1] == 0xe8 || at[1] == 0xe9 || (at[0] == 0x0f && (at[1] & 0xf0) == 0x80) || (at[1] & 0xc7) == 0x05;
}

// x86-64's instructions have no fixed boundaries, so this may also match an operand, which only costs a fallback.
static bool has_drawing_instruction(const unsigned char *code, size_t size, bool is_watched) {
  for (const unsigned char *at = code, *end = code + size; end - at >= 6; at++) {
    if (at[0] == 0x0f && at[1] == 0xc7 && at[2] >= 0xf0) {
      // RDRAND or RDSEED. Large libraries have the same bytes in the negative offsets of calls, jumps and addresses.
      bool is_offset = at[3] == 0xff || (at[2] >= 0xfd && at - code >= 3 && precedes_offset(at - 3));
      if (!is_offset) return true;
    }
    if (is_watched) continue;
    // RDTSC, and the shift that joins its halves.
    if (!memcmp(at, "\x0f\x31\x48\xc1\xe2\x20", 6)) return true;
    // The number of `getrandom`, and SYSCALL.
    size_t distance = end - at < SYSCALL_DISTANCE ? end - at : SYSCALL_DISTANCE;
    if (!memcmp(at, "\xb8\x3e\x01\x00\x00", 5) && memmem(at, distance, "\x0f\x05", 2)) return true;
  }
  return false;
}

static bool file_can_draw(const char *path, const void *file, size_t size, bool is_watched) {
  const Elf64_Ehdr *header = file;
  const Elf64_Shdr *sections = file + header->e_shoff;
  if (header->e_machine != EM_X86_64 || !header->e_shnum || header->e_shoff + header->e_shnum * sizeof *sections > size)
    return true;
  for (const Elf64_Shdr *section = sections; section < sections + header->e_shnum; section++) {
    const void *content = file + section->sh_offset;
    // OpenSSL and its forks use the processor only to add to a seed from the kernel.
    if (section->sh_flags & SHF_EXECINSTR && has_drawing_instruction(content, section->sh_size, is_watched) &&
        !memmem(file, size, "OPENSSL_ia32cap", 15))
      return true;
    if (is_watched || section->sh_type != SHT_DYNSYM) continue;
    const char *names = file + sections[section->sh_link].sh_offset;
    for (const Elf64_Sym *symbol = content; (const void *)symbol < content + section->sh_size; symbol++)
      if (symbol->st_shndx == SHN_UNDEF && is_runtimes_openssl(path, names + symbol->st_name)) return true;
  }
  return false;
}

static bool examine(const char *path, bool is_watched) {
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  size_t size = lseek(fd, 0, SEEK_END);
  void *file = mmap(NULL, size, PROT_READ, MAP_PRIVATE, fd, 0);
  close(fd);
  if (file == MAP_FAILED) return true;
  bool can_draw = file_can_draw(path, file, size, is_watched);
  munmap(file, size);
  return can_draw;
}

bool can_draw_unseen(const char *path) { return examine(path, false); }

bool can_ask_processor_to_draw(const char *path) { return examine(path, true); }

bool file_contains(const char *path, const char *text) {
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  size_t size = lseek(fd, 0, SEEK_END);
  void *bytes = mmap(NULL, size, PROT_READ, MAP_PRIVATE, fd, 0);
  close(fd);
  if (bytes == MAP_FAILED) return false;
  bool is_found = memmem(bytes, size, text, strlen(text));
  munmap(bytes, size);
  return is_found;
}
