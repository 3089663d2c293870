file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fuzz_test ${sources})
target_compile_definitions(fuzz_test PRIVATE CASES_DIRECTORY="${CMAKE_SOURCE_DIR}/tests/cases")
target_include_directories(fuzz_test PRIVATE ..)
target_link_libraries(fuzz_test support uw_aggregate uw_update uw_apply uw_coordinator uw_log uw_wire
                      GTest::gtest_main)
add_test(NAME fuzz COMMAND fuzz_test)
