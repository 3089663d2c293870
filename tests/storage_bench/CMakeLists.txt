# A measurement, not a test: see docs/storage-performance.md.
add_executable(storage_bench EXCLUDE_FROM_ALL main.cc)
target_link_libraries(storage_bench support uw_apply uw_bench)
if(NOT SANITIZE)
  target_link_libraries(storage_bench "$<LINK_LIBRARY:WHOLE_ARCHIVE,${LIB_jemalloc}>")
endif()
