// The secret that the members of a set share.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::member {

// Empty for an empty path. White space is ignored, so that a key survives editors and line
// wrapping.
std::string ReadKey(const std::filesystem::path& path);

// Shows that a client holds `key`. It is good for one connection of one process, which the
// `topologyVersion.processId` and the `connectionId` of `hello` name.
std::string KeyProof(std::string_view key, bson::Value process_id, int32_t connection_id);

}  // namespace underway::member
