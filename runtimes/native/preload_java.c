// AWS's client for Java makes a `UserFaultHandler` for a handler that it can't load, finishes its init, and fails every invoke.
// The JVM is given another class in that one's place, whose constructor throws the fault. The client then reports a failed init.
#include "preload.h"

#include <dlfcn.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#define PACKAGE "com/amazonaws/services/lambda/runtime/api/client/"
#define INTERFACE PACKAGE "LambdaRequestHandler"
#define CLASS INTERFACE "$UserFaultHandler"
#define TAKES_FAULT "(L" PACKAGE "UserFault;)V"

// Places in JNI's table of functions.
enum { GET_STRING_LENGTH = 164, GET_STRING_REGION = 220 };
typedef void **const *Jni;

// final class UserFaultHandler implements LambdaRequestHandler { UserFaultHandler(UserFault fault) { throw fault; } }
static const char REPLACEMENT[] =
    "\xca\xfe\xba\xbe\0\0\0\x34\0\x0d"                     // Java 8, and twelve constants:
    "\1\0\x56" CLASS "\7\0\1"                              // 1 and 2
    "\1\0\x10" "java/lang/Object" "\7\0\3"                 // 3 and 4
    "\1\0\x45" INTERFACE "\7\0\5"                          // 5 and 6
    "\1\0\6<init>" "\1\0\3()V" "\x0c\0\7\0\x08" "\x0a\0\4\0\x09"  // 7 to 10: Object's constructor
    "\1\0\x3f" TAKES_FAULT "\1\0\4" "Code"                 // 11 and 12
    "\0\x31\0\2\0\4\0\1\0\6\0\0"                           // The class, its parent, its interface, and no fields
    "\0\1\0\1\0\7\0\x0b\0\1\0\x0c\0\0\0\x12\0\1\0\2"       // One method, and its code:
    "\0\0\0\6\x2a\xb7\0\x0a\x2b\xbf\0\0\0\0"               // aload_0, invokespecial 10, aload_1, athrow
    "\0\0";
_Static_assert(sizeof CLASS == 0x56 + 1 && sizeof INTERFACE == 0x45 + 1 && sizeof TAKES_FAULT == 0x3f + 1, "their lengths");

// A program that embeds the JVM may have loaded it only for itself.
static void *in_jvm(const char *name) { return dlsym(RTLD_NEXT, name) ?: dlsym(dlopen("libjvm.so", RTLD_LAZY | RTLD_NOLOAD), name); }

// The class must be the one that we know, with that constructor.
EXPORT void *JVM_DefineClassWithSource(Jni jni, const char *name, void *loader, const char *bytes, int length, void *domain,
                                       const char *source) {
  static __typeof__(JVM_DefineClassWithSource) *define;
  if (!define) define = in_jvm(__func__);
  if (name && !strcmp(name, CLASS) && memmem(bytes, length, TAKES_FAULT, strlen(TAKES_FAULT)))
    return define(jni, name, loader, REPLACEMENT, sizeof REPLACEMENT - 1, domain, source);
  return define(jni, name, loader, bytes, length, domain, source);
}

static bool is_that_class(Jni jni, void *name) {
  enum { LENGTH = sizeof CLASS - 1 };
  if (!name || ((int (*)(Jni, void *))(*jni)[GET_STRING_LENGTH])(jni, name) != LENGTH) return false;
  uint16_t letters[LENGTH];
  ((void (*)(Jni, void *, int, int, uint16_t *))(*jni)[GET_STRING_REGION])(jni, name, 0, LENGTH, letters);
  for (int at = 0; at < LENGTH; at++)
    if (letters[at] != (CLASS[at] == '/' ? '.' : CLASS[at])) return false;
  return true;
}

// The first time, this would take the class from an archive, if the image has one.
EXPORT void *JVM_FindLoadedClass(Jni jni, void *loader, void *name) {
  static __typeof__(JVM_FindLoadedClass) *find;
  static bool was_asked;
  if (!find) find = in_jvm(__func__);
  return is_that_class(jni, name) && !__atomic_exchange_n(&was_asked, true, __ATOMIC_RELAXED) ? NULL : find(jni, loader, name);
}
