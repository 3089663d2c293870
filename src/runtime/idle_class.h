// Linux's idle class. The kernel counts the cores of its threads as free when it places a request's
// thread, and gives it one at once.
#pragma once

#include <sys/types.h>

namespace underway::runtime {

// Only a privileged process may leave the class, so in any other no thread should enter it.
bool MayUseIdleClass();

// For the calling thread.
void EnterIdleClass();
void SetUsualClass(pid_t thread);

}  // namespace underway::runtime
