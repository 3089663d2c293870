// Keeps the program's own pages in memory once they have been used.
//
// When the data is larger than memory, the kernel drops code that seldom runs. A request that needs
// it then waits while the kernel reads megabytes around it, and on a capped disk so does every
// other.
#pragma once

namespace underway::cli {

// Does nothing unless the process may lock that much memory.
void KeepCodeResident();

}  // namespace underway::cli
