// Tells a bad sector, which is damage, from an outage of the device, which is not.
#pragma once

#include <filesystem>

namespace underway::engine {

// Call it after a read of the open file has failed. The kernel's cache answers none of its reads.
bool DeviceAnswers(int fd, const std::filesystem::path& path);

}  // namespace underway::engine
