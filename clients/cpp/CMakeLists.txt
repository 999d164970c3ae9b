# Builds the Rust library with cargo, and installs it as the CMake package Decant. See README.md.
cmake_minimum_required(VERSION 3.20)
file(STRINGS ../../Cargo.toml version REGEX "^version = " LIMIT_COUNT 1)
string(REGEX MATCH "[0-9.]+" version "${version}")
project(Decant VERSION ${version} LANGUAGES C)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(DECANT_CARGO_PROFILE release CACHE STRING "The profile of cargo")
set(DECANT_RUST_TARGET "" CACHE STRING "The target of Rust, such as aarch64-linux-android, if it isn't this machine")
find_program(CARGO cargo HINTS ENV CARGO_HOME "$ENV{HOME}/.cargo" PATH_SUFFIXES bin REQUIRED)

string(REGEX REPLACE "^dev$" debug folder ${DECANT_CARGO_PROFILE})
set(built ${PROJECT_BINARY_DIR}/cargo/${DECANT_RUST_TARGET}/${folder})
set(static ${CMAKE_STATIC_LIBRARY_PREFIX}decant_c${CMAKE_STATIC_LIBRARY_SUFFIX})
if(WIN32)
    set(shared decant_c.dll)
    set(shared_folder ${CMAKE_INSTALL_BINDIR})
    if(MSVC)
        set(import decant_c.dll.lib)
    else()
        set(import libdecant_c.dll.a)
    endif()
    install(FILES ${built}/${import} TYPE LIB)
else()
    set(shared libdecant_c${CMAKE_SHARED_LIBRARY_SUFFIX})
    set(shared_folder ${CMAKE_INSTALL_LIBDIR})
    if(APPLE)
        set(own_name -Clink-arg=-Wl,-install_name,@rpath/${shared})
    else()
        set(own_name -Clink-arg=-Wl,-soname,${shared})
    endif()
endif()
if(DECANT_RUST_TARGET)
    set(target --target ${DECANT_RUST_TARGET})
endif()

# Rust writes the system's libraries that the static one needs into a file, which the package reads.
set(system_libraries ${PROJECT_BINARY_DIR}/system-libraries.txt)
add_custom_target(decant_c ALL
    COMMAND ${CARGO} rustc --locked --package decant-c --crate-type staticlib,cdylib --profile ${DECANT_CARGO_PROFILE}
        ${target} --target-dir ${PROJECT_BINARY_DIR}/cargo -- --print native-static-libs=${system_libraries} ${own_name}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    USES_TERMINAL VERBATIM)

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/Decant)
configure_package_config_file(DecantConfig.cmake.in DecantConfig.cmake
    INSTALL_DESTINATION ${package} PATH_VARS CMAKE_INSTALL_INCLUDEDIR CMAKE_INSTALL_LIBDIR shared_folder)
write_basic_package_version_file(DecantConfigVersion.cmake COMPATIBILITY SameMinorVersion)

install(DIRECTORY include/ TYPE INCLUDE)
install(FILES ${built}/${static} TYPE LIB)
install(PROGRAMS ${built}/${shared} DESTINATION ${shared_folder})
install(FILES ${PROJECT_BINARY_DIR}/DecantConfig.cmake ${PROJECT_BINARY_DIR}/DecantConfigVersion.cmake ${system_libraries}
    DESTINATION ${package})
