# A game's own project. testing/e2e/tests/clients/cpp.rs copies it out of the checkout, and writes the types beside it.
cmake_minimum_required(VERSION 3.20)
project(Game LANGUAGES C CXX)
find_package(Decant 0.1 REQUIRED)

set(CMAKE_C_STANDARD 99)
add_compile_options(-Wall -Wextra -Wpedantic -Werror "$<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions;-fno-rtti>")

function(program name source library)
    add_executable(${name} ${source})
    target_link_libraries(${name} Decant::${library})
    target_compile_options(${name} PRIVATE ${ARGN})
    target_link_options(${name} PRIVATE ${ARGN})
endfunction()

set(sanitized -fsanitize=address,undefined -fno-sanitize-recover)
program(plain plain.c shared ${sanitized})
program(calls calls.cpp shared ${sanitized})
program(talker talker.cpp static ${sanitized})
program(watcher watcher.cpp shared ${sanitized})
program(bench bench.cpp static -O2)
