file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(crash_test ${sources})
target_link_libraries(crash_test support uw_job GTest::gtest_main GTest::gmock)
add_suite(crash)
