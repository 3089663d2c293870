#include "cli/terminal.h"

#include <gtest/gtest.h>

namespace underway::cli {
namespace {

TEST(Terminal, NamesCannotDriveIt) {
  EXPECT_EQ(Printable("a\x1b[2J\n\xc2\x9b é€"), "a\\x1b[2J\\x0a\\x9b é€");
}

}  // namespace
}  // namespace underway::cli
