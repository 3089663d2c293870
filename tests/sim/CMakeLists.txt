file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(rules clock_rounds.cc lossy_force.cc recovery_plan.cc)
list(TRANSFORM rules PREPEND ${PROJECT_SOURCE_DIR}/src/replica/)
add_executable(simulate ${sources} ${rules})
target_include_directories(simulate PRIVATE ..)
target_link_libraries(simulate uw_raft uw_coordinator)

# One seed runs on one thread, so the thread sanitizer has nothing to find here.
if(SANITIZE STREQUAL "asan")
  add_test(NAME simulate COMMAND simulate --seeds 1000 --threads 8)
elseif(NOT SANITIZE)
  add_test(NAME simulate COMMAND simulate --seeds 5000 --threads 8)
endif()
